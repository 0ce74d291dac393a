package restore

import (
	"context"
	"fmt"
	"slices"
)

// adoptRecipientsEarly lets a cluster without keys write before the switch to a repository that accepts only encrypted cuts.
// A cluster with keys keeps its recipients until the switch, because a change makes it copy those keys again.
func (c *Coordinator) adoptRecipientsEarly(ctx context.Context, plan Plan) error {
	if plan.HasKeys || len(plan.Recipients) == 0 {
		return nil
	}
	settings, err := c.Snapshots.GetSettings(ctx)
	if err != nil || len(settings.Recipients) > 0 {
		return err
	}
	return c.Snapshots.AdoptRecipients(ctx, plan.Recipients)
}

// describeDroppedRecipients returns a warning for each of a cut's recipients that cannot read the cluster's later cuts.
func (c *Coordinator) describeDroppedRecipients(ctx context.Context, recipients []string) (warnings []string) {
	if len(recipients) == 0 {
		return nil
	}
	ctx, cancel := c.WithTimeout(ctx, repositoryTimeout)
	defer cancel()
	settings, err := c.Snapshots.GetSettings(ctx)
	for _, recipient := range recipients {
		if err == nil && len(settings.Recipients) > 0 && !slices.Contains(settings.Recipients, recipient) {
			warnings = append(warnings, fmt.Sprintf("the snapshot's recipient %s is not one of this cluster's, and cannot read its cuts; see `stillpoint snapshot settings --recipient`", recipient))
		}
	}
	return warnings
}
