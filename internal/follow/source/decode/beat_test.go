package decode

import "testing"

func TestOnlyASharedSecretVouchesForATally(t *testing.T) {
	sent := Tally{ClusterSeal: NewClusterSeals("old", "new").Own()}
	for secrets, want := range map[[2]string]bool{{"old", ""}: true, {"new", "old"}: true, {"new", ""}: false, {}: false} {
		seals := NewClusterSeals(secrets[:]...)
		if seals.Vouch(sent) != want || seals.Vouch(Tally{}) {
			t.Errorf("%q vouch for the sealed tally: %t, and for one without a seal: %t", secrets, seals.Vouch(sent), seals.Vouch(Tally{}))
		}
	}
}
