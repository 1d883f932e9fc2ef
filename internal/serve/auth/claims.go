package auth

import (
	"encoding/json"
	"fmt"
	"strings"
)

// claimAt gives nil if there is no such claim. Dots lead into objects, and may also be part of a name, such as a URL.
func claimAt(claims map[string]any, path string) any {
	if value, found := claims[path]; found {
		return value
	}
	for i := range len(path) {
		if path[i] != '.' {
			continue
		}
		if object, ok := claims[path[:i]].(map[string]any); ok {
			if value := claimAt(object, path[i+1:]); value != nil {
				return value
			}
		}
	}
	return nil
}

// textsOf spells a string, a number or a boolean, or each of those in a list.
func textsOf(claim any) (texts []string) {
	switch claim := claim.(type) {
	case string, json.Number, bool:
		texts = []string{fmt.Sprint(claim)}
	case []any:
		for _, item := range claim {
			texts = append(texts, textsOf(item)...)
		}
	}
	return texts
}

// Names gives the Iss and Sub of a grant's AllClaims.
func Names(allClaims string) (iss, sub string) { return namesIn(readClaims(allClaims)) }

func namesIn(claims map[string]any) (iss, sub string) {
	iss, _ = claims["iss"].(string)
	return iss, strings.Join(textsOf(claims["sub"]), ",")
}
