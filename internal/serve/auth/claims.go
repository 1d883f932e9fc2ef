package auth

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"

	"github.com/fanlight/fanlight/internal/base/claimpath"
)

// claimAt gives nil if there is no such claim.
func claimAt(claims map[string]any, path claimpath.Path) any {
	for _, claim := range claimpath.Find(path, any(claims), memberAsWritten) {
		if claim != nil {
			return claim
		}
	}
	return nil
}

func memberAsWritten(of any, key string) []any {
	switch of := of.(type) {
	case map[string]any:
		return []any{of[key]}
	case []any:
		if index, err := strconv.Atoi(key); err == nil && index >= 0 && index < len(of) {
			return []any{of[index]}
		}
	}
	return nil
}

// everyMember gives all that a policy could read under a key: in any case, as in a setting's name, and in each item of a list.
func everyMember(of any, key string) (found []any) {
	switch of := of.(type) {
	case map[string]any:
		for name, member := range of {
			if strings.EqualFold(name, key) {
				found = append(found, member)
			}
		}
	case []any:
		found = memberAsWritten(of, key)
		for _, item := range of {
			found = append(found, everyMember(item, key)...)
		}
	}
	return found
}

// maxSpeltDigits is more than a revocation's value can have.
const maxSpeltDigits = 1024

// spellingsOf gives each text under which a policy could take a claim: 7.0 and 7e0 are also 7.
func spellingsOf(claim any) (texts []string) {
	switch claim := claim.(type) {
	case json.Number:
		texts = []string{claim.String()}
		if !strings.ContainsAny(claim.String(), ".eE") {
			break
		}
		if number, _, err := apd.NewFromString(claim.String()); err == nil && max(number.Exponent, -number.Exponent) <= maxSpeltDigits {
			texts = append(texts, number.Text('f'))
			number.Reduce(number)
			texts = append(texts, number.Text('f'))
		}
	case []any:
		for _, item := range claim {
			texts = append(texts, spellingsOf(item)...)
		}
	default:
		texts = textsOf(claim)
	}
	return texts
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
