# A total outage raised no alert

**Found by** an independent model that tested access and monitoring. No critical alert after 100 s with all nodes down, empty or waiting.

**Cause.** The rule was empty when no node exported the gauge.

**Fix.** Each scrape target without the gauge counts as 0.

**Cost.** The rule names the scrape job.

**Test.** deploy/alerts_test.yml.
