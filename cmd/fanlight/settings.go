package main

import (
	"context"

	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// settingFlags map the custom settings that an application sets for each request to claims.
type settingFlags struct {
	Setting []string `placeholder:"SETTING=CLAIM" help:"Read a custom setting from a claim, as in app.tenant_id=tenant_id or jwt.claims.*=*. Repeat it for each. Together they replace the database's list, and \"none\" empties it."`
}

// claims is nil if the flag was not given.
func (f *settingFlags) claims() (map[string]string, error) {
	switch {
	case len(f.Setting) == 0:
		return nil, nil
	case len(f.Setting) == 1 && f.Setting[0] == "none":
		return map[string]string{}, nil
	}
	return catalog.ParseSettingClaims(f.Setting)
}

// describe gives a database's catalog, as it would be after setup with these flags.
func (f *settingFlags) describe(ctx context.Context, url string) (*catalog.Catalog, error) {
	claims, err := f.claims()
	if err != nil {
		return nil, err
	}
	cat, err := setup.Describe(ctx, url)
	if err == nil && claims != nil {
		cat.SettingClaims = claims
	}
	return cat, err
}
