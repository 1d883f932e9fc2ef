package catalog

// Setting is the value that every session starts with. It is withheld if it may be a secret.
type Setting struct {
	Value    string `json:"value,omitempty"`
	Withheld bool   `json:"withheld,omitempty"`
}
