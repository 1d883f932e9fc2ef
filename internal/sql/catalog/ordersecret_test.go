package catalog

import (
	"encoding/json"
	"testing"
)

func TestTheStandInsOrderSecretOutlastsANodeThatKnowsNone(t *testing.T) {
	document, err := (&Catalog{Version: Version, OrderSecret: "drawn"}).Encode()
	var keys map[string]any
	if err == nil {
		err = json.Unmarshal(document, &keys)
	}
	if delete(keys, "order_secret"); err == nil {
		document, err = json.Marshal(keys)
	}
	if err != nil {
		t.Fatal(err)
	}
	if got, err := Decode(document); err != nil || got.OrderSecret != "drawn" || got.SearchVersion != "" {
		t.Errorf("got %+v and %v", got, err)
	}
}
