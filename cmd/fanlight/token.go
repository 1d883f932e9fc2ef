package main

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/fanlight/fanlight/internal/serve/auth"
)

type tokenCommand struct {
	JWTSecret string `name:"jwt-secret" required:"" placeholder:"SECRET" help:"The secret that the nodes verify tokens with."`
	claimFlags
	ExpiresIn time.Duration `default:"24h" help:"How long the token holds, unless a claim sets exp."`
}

func (*tokenCommand) Help() string {
	return `Prints a JWT that is signed with HS256. In production, tokens come from your identity provider.

Examples:

	fanlight token --jwt-secret "$SECRET" --sub 42
	fanlight token --jwt-secret "$SECRET" --claim sub=42 --claim cleared=true --expires-in 10m
	fanlight token --jwt-secret "$SECRET" --claims '{"role": "anon", "org": {"id": 7}}'`
}

func (c *tokenCommand) Run(context.Context) error {
	claims, err := c.claims(time.Now())
	if err != nil {
		return err
	}
	token, err := auth.Sign(c.JWTSecret, claims)
	if err != nil {
		return err
	}
	_, err = fmt.Println(token)
	return err
}

func (c *tokenCommand) claims(now time.Time) (map[string]any, error) {
	claims := map[string]any{"role": defaultRole, "iat": now.Unix(), "exp": now.Add(c.ExpiresIn).Unix()}
	return claims, c.addTo(claims)
}

const defaultRole = "authenticated"

// claimFlags describe a user.
type claimFlags struct {
	Role   string            `placeholder:"ROLE" help:"The role claim. The default is the one in --claims, or else authenticated."`
	Sub    string            `placeholder:"USER" help:"The sub claim, as a string."`
	Claim  map[string]string `mapsep:"none" placeholder:"NAME=VALUE" help:"One more claim. A value that is JSON is taken as JSON, and any other as a string."`
	Claims string            `default:"{}" placeholder:"JSON" help:"A JSON object of claims, to which the other flags add."`
}

func (c *claimFlags) addTo(claims map[string]any) error {
	// Raw values keep large and exact numbers as they were typed.
	var given map[string]json.RawMessage
	if err := json.Unmarshal([]byte(c.Claims), &given); err != nil {
		return fmt.Errorf("--claims is not a JSON object: %w", err)
	}
	for name, value := range given {
		claims[name] = value
	}
	for name, value := range c.Claim {
		claims[name] = value
		if json.Valid([]byte(value)) {
			claims[name] = json.RawMessage(value)
		}
	}
	if c.Role != "" {
		claims["role"] = c.Role
	}
	if c.Sub != "" {
		claims["sub"] = c.Sub
	}
	return nil
}
