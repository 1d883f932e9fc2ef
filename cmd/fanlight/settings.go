package main

import (
	"context"
	"errors"

	"github.com/fanlight/fanlight/internal/base/claimpath"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// settingFlags say what subscribers have for each custom setting, and which of the server's libraries are taken on trust.
type settingFlags struct {
	Setting      []string `placeholder:"SETTING=CLAIM" help:"Read a custom setting from a claim, as in app.tenant_id=tenant_id or jwt.claims.*=*. Repeat it for each. Together they replace the database's list, and \"none\" empties it."`
	FixedSetting []string `placeholder:"SETTING" help:"Declare that a custom setting's default in the database is meant for every subscriber, and that your server never sets another value. Repeat it for each. Together they replace the database's list, and \"none\" empties it."`
	Accept       []string `placeholder:"LIBRARY" help:"Serve what depends on the server's word-lists, math or collations even where nodes cannot verify them, so that results may differ from the database's. Together they replace the database's list, and \"none\" empties it."`
}

// options has nil for a flag that was not given.
func (f *settingFlags) options() (setup.Options, error) {
	claims, claimsErr := parseList(f.Setting, catalog.ParseSettingClaims)
	for _, claim := range claims {
		if _, err := claimpath.Parse(claim); err != nil {
			claimsErr = err
		}
	}
	fixed, fixedErr := parseList(f.FixedSetting, catalog.ParseFixedSettings)
	accepted, acceptedErr := parseList(f.Accept, catalog.ParseLibraries)
	return setup.Options{Claims: claims, Fixed: fixed, Accepted: accepted}, errors.Join(claimsErr, fixedErr, acceptedErr)
}

func parseList[T any](items []string, parse func([]string) (T, error)) (list T, err error) {
	switch {
	case len(items) == 0:
		return list, nil
	case len(items) == 1 && items[0] == "none":
		return parse(nil)
	}
	return parse(items)
}

// describe gives a database's catalog, as it would be after setup with these flags.
func (f *settingFlags) describe(ctx context.Context, url string) (*catalog.Catalog, error) {
	options, err := f.options()
	if err != nil {
		return nil, err
	}
	cat, err := setup.Describe(ctx, url)
	if err != nil {
		return nil, err
	}
	return cat, options.Apply(cat)
}
