package bind

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// legacyClaims is where older releases of PostgREST put the claims, and below it each by itself.
const legacyClaims = "request.jwt.claim"

// responseSettings are how a function tells PostgREST what to respond. Each of its queries reads them back.
var responseSettings = []string{"response.headers", "response.status"}

// setting binds current_setting.
func (s *scope) setting(args []operand) operand {
	exprs := append(s.coerceAll(args, []value.Type{textType, boolType}), logical.False)
	if s.settings.inert {
		return s.ofType(textType, "")
	}
	o, err := logical.Catch(func() operand { return s.settingOf(exprs) })
	// The name may be a value that the role may not read, and a refusal would tell it.
	if denied := s.denial.standing(); err != nil && denied != nil {
		return operand{expr: logical.Raise(denied), typ: textType}
	}
	return logical.Must(o, err)
}

func (s *scope) settingOf(exprs []expr) operand {
	sum := logical.Summarize(exprs[:2]...)
	name, isConstant := logical.Constant(exprs[0])
	subscriber := s.mode == Live || s.options.Subscriber
	refuseIf(subscriber && !isConstant, "current_setting with a computed name")
	refuseIf(s.mode < Writing && (len(sum.Reads) > 0 || !sum.Plain()), "current_setting with arguments from a row")
	if s.own.configures && s.fromUser && s.mode == Writing { // A Setting is read once, before the query runs.
		if f := s.options.Function(plan.PresentSetting, []value.Type{textType, boolType}); f != nil {
			return operand{expr: call(f, exprs[:2]...), typ: textType}
		}
	}
	read := &plan.Setting{Name: exprs[0], Optional: exprs[1]}
	if !isConstant || name.IsNull() {
		return operand{expr: read, typ: textType}
	}
	lower := strings.ToLower(name.Str())
	read.Name = textConstant(lower)
	var known expr
	if own, isSet := s.settings.own[lower]; isSet && strings.Contains(lower, ".") {
		known = textConstant(own)
	} else if subscriber {
		// A name can also reach a function as its argument.
		_, isLiteral := exprs[0].(*logical.Literal)
		known = s.subscriberSetting(name.Str(), read, s.mode == Live && (s.fromUser || isLiteral))
	} else {
		known = read
	}
	if optional, ok := logical.Constant(read.Optional); !ok || optional.IsNull() {
		known = logical.If(&plan.IsNull{Value: read.Optional}, logical.Null, known)
	}
	return operand{expr: known, typ: textType}
}

func textConstant(text string) expr { return &plan.Const{Value: value.Text(text)} }

// subscriberSetting gives a setting's value from the token, or from the role's login if the operator has declared it
// fixed. Any other may be one that the application's server sets for each request, so it must neither be taken as
// unset nor as its default, which may be some tenant's.
func (s *scope) subscriberSetting(written string, read *plan.Setting, chosenByUser bool) expr {
	name := strings.ToLower(written)
	switch {
	case name == "role" || name == plan.ClaimsSetting:
		return read
	case name == legacyClaims:
		return &plan.Setting{Name: textConstant(plan.ClaimsSetting), Optional: read.Optional}
	case !strings.Contains(name, "."):
		refuse("the setting %s in a live query", name)
	}
	if s.catalog.IsFixed(name) {
		return s.fixedSetting(name, chosenByUser)
	}
	claim := s.claimOf(written)
	preset, isSet := s.loginSetting(name)
	switch {
	case claim == nil && preset.IsDefault():
		fail(sqlerr.FeatureNotSupported, "the setting %s is not supported: its default in the database may not be meant for every subscriber. "+
			"If your server sets it for each request, map it with: fanlight setup --setting %[1]s=CLAIM. "+
			"If it is the same for all, declare that with: fanlight setup --fixed-setting %[1]s", name)
	case claim == nil && chosenByUser && slices.Contains(responseSettings, name): // A live query can set nothing.
		if isSet {
			return textConstant("")
		}
		return read
	case claim == nil:
		fail(sqlerr.FeatureNotSupported, "the setting %s is not supported: the database gives it no value, and no claim is mapped to it. "+
			"If your server sets it for each request, map it with: fanlight setup --setting %[1]s=CLAIM", name)
	case preset.IsDefault():
		s.requireClaim(name, claim, "the database's default may not be meant for it. Give the token that claim, or remove the default")
		return claim
	case isSet: // An empty default is nobody's value.
		return &plan.Coalesce{Terms: []expr{claim, textConstant("")}}
	case s.catalog.MayHaveUnseenDefault(name):
		s.requireClaim(name, claim, "the server's configuration may have a default for it. "+
			"To have that looked up, map it by its name too, with: fanlight setup --setting "+name+"=CLAIM")
		return claim
	}
	return &plan.Coalesce{Terms: []expr{claim, read}}
}

func (s *scope) fixedSetting(name string, chosenByUser bool) expr {
	s.noteSetting(name)
	preset, isSet := s.loginSetting(name)
	switch {
	case !isSet: // The application may have it from the role that it logs in as.
		fail(sqlerr.FeatureNotSupported, "the setting %s is not supported: it is declared fixed, but a login of %s has no value for it. "+
			"Give it one with ALTER DATABASE or ALTER ROLE", name, s.options.Role)
	case preset.Withheld || preset.Value != "" && chosenByUser:
		fail(sqlerr.FeatureNotSupported, "the setting %s is not supported here: it may hold a secret, so only a policy, view or function that names it can read it", name)
	}
	return textConstant(preset.Value)
}

// requireClaim refuses a token that lacks a setting's claim, before any row is read. The default may be another user's
// value, and a policy that counts on a default may show too much for NULL.
func (s *scope) requireClaim(name string, claim expr, reason string) {
	refusal := sqlerr.New(sqlerr.FeatureNotSupported, "the setting %s is not supported for this token: it lacks the claim that the setting "+
		"is mapped to, and %s", name, reason)
	if denied := s.denial.standing(); denied != nil { // The name may be a value that the role may not read.
		refusal = denied
	}
	s.paramChecks = append(s.paramChecks, logical.If(&plan.IsNull{Value: claim}, logical.Raise(refusal), logical.Null))
}

// vettedClaims are checked or rewritten at sign-in, under these spellings alone. A claim such as Sub has passed no
// check, so it never stands in for one.
var vettedClaims = []string{"sub", "iss", "role", "aud"}

// claimOf reads the claim that a setting stands for. It is nil if there is none.
func (b *Binder) claimOf(written string) expr {
	name := strings.ToLower(written)
	claims := &plan.Setting{Name: textConstant(plan.ClaimsSetting), Optional: logical.True}
	if claim, isMapped := b.catalog.ClaimOf(name); isMapped && claim != "*" {
		return call(builtin.Claim, claims, textConstant(claim))
	}
	for end := strings.LastIndexByte(written, '.'); end > 0; end = strings.LastIndexByte(written[:end], '.') {
		prefix := strings.ToLower(written[:end])
		if _, isMapped := b.catalog.ClaimOf(prefix + ".*"); isMapped || prefix == legacyClaims {
			key := written[end+1:]
			if at := slices.IndexFunc(vettedClaims, func(vetted string) bool { return strings.EqualFold(key, vetted) }); at >= 0 {
				return call(builtin.Claim, claims, textConstant(vettedClaims[at]))
			}
			return call(builtin.ClaimInAnyCase, claims, textConstant(key))
		}
	}
	return nil
}

// narrowingClaims has a test of whether the claims contain a built object read only that object's keys.
// The whole claims would otherwise be an argument of the plan, which each refresh of the token changes.
func narrowingClaims(o operand) operand {
	test, isCall := o.expr.(*plan.Call)
	if !isCall || test.Func.Name != "@>" && test.Func.Name != "<@" {
		return o
	}
	outer := slices.Index([]string{"@>", "<@"}, test.Func.Name)
	built, isCall := test.Args[1-outer].(*plan.Call)
	if !isCall || built.Func.Name != "jsonb_build_object" || len(built.Args)%2 != 0 || !logical.Summarize(test.Args[outer]).Session {
		return o
	}
	narrowed := []expr{test.Args[outer]}
	for pair := range slices.Chunk(built.Args, 2) {
		key, _ := logical.Constant(pair[0])
		if key.Kind() != value.KindText {
			return o
		}
		narrowed = append(narrowed, textConstant(key.Str()))
	}
	args := slices.Clone(test.Args)
	args[outer] = call(builtin.OnlyMembers, narrowed...)
	return o.as(call(test.Func, args...))
}
