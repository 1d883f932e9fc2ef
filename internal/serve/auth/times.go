package auth

import (
	"bytes"
	"encoding/json"
	"fmt"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// farSeconds is later than any clock, and still a time that can be computed with.
const farSeconds = 1 << 40

// boundedClaims reads a token's times so that a huge one is far off. It would otherwise overflow into the past.
type boundedClaims struct{ jwt.MapClaims }

func (c *boundedClaims) UnmarshalJSON(text []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	return decoder.Decode(&c.MapClaims)
}

func (c *boundedClaims) GetExpirationTime() (*jwt.NumericDate, error) { return c.time("exp") }

func (c *boundedClaims) GetIssuedAt() (*jwt.NumericDate, error) { return c.time("iat") }

func (c *boundedClaims) GetNotBefore() (*jwt.NumericDate, error) { return c.time("nbf") }

func (c *boundedClaims) time(name string) (*jwt.NumericDate, error) {
	claim, ok := c.MapClaims[name]
	if !ok {
		return nil, nil
	}
	number, ok := claim.(json.Number)
	if !ok {
		return nil, fmt.Errorf("the %s claim is not a number", name)
	}
	seconds, _ := number.Float64() // Past the range of a float it is an infinity.
	return jwt.NewNumericDate(time.Unix(int64(min(max(seconds, 0), farSeconds)), 0)), nil
}
