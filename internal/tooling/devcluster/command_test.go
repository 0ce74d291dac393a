package devcluster

import "testing"

func TestRefusalOfAMemberAddressIsNotRepeated(t *testing.T) {
	member, outsider := &Node{AdminAddress: "127.0.0.1:700"}, &Node{AdminAddress: "127.0.0.1:7002"}
	member.id.Store(1)
	c := &Cluster{nodes: []*Node{member, outsider}}
	for addresses, expected := range map[string]bool{
		"http://127.0.0.1:7002": true, "http://127.0.0.1:700": false, "https://127.0.0.1:700, https://127.0.0.1:7002": false,
	} {
		refusal := "cluster c answers at http://127.0.0.1:700, but has no node at " + addresses + ", so it may not be the intended one; "
		if actual := c.refusesOnlyNonMembers(refusal); actual != expected {
			t.Errorf("refusesOnlyNonMembers(%q) = %t, expected %t", refusal, actual, expected)
		}
	}
}
