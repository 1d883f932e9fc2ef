package fence

import (
	"fmt"
	"slices"
)

// The catalogs that a look has questions of its own for.
const pgClass, pgOpclass, pgAuthid, pgAuthMembers = "pg_class", "pg_opclass", "pg_authid", "pg_auth_members"

// OIDs below 10000 are fixed in PostgreSQL's source, and the others below 16384 are given out by initdb.
const (
	thisDatabase = "(SELECT oid FROM pg_database WHERE datname = current_database())"
	ownSchema    = "(SELECT coalesce(to_regnamespace('fanlight')::oid, 0))"
	nameless     = "''"

	searchConfigurations = "cfgname IN ('simple', 'english')"
	searchDictionaries   = "dictname IN ('simple', 'english_stem', 'unaccent')"
)

// Reasons that several catalogs have.
const (
	onlyPlans = "it only helps PostgreSQL to choose a plan"
	onlyByOID = "queries reach it only through a row of another catalog"
	onlyNodes = "it decides what nodes serve, and nothing that PostgreSQL answers"
)

var (
	everyRow      = []string{"oid > 0"}
	addedRows     = []reading{{where: "oid >= 16384"}}
	addedSearches = []string{"oid >= 16384"}
	byRelation    = probe{byRelation: true}
	// A superuser's direct edit of such a row makes no session forget its relation.
	editable = probe{byRelation: true, read: []string{"oid >= 16384"}}
)

// systemCatalogs has every catalog of PostgreSQL.
var systemCatalogs = slices.Concat(bearingCatalogs, inertCatalogs)

// bearingCatalogs has those that an answer or a description can depend on.
var bearingCatalogs = []*systemCatalog{
	// Relations.
	{
		name: pgClass, relation: "x.oid",
		// A system relation is refused, and hides nothing while it is where it belongs.
		spared: []string{"UNNAMED{x} AND (x.oid >= 16384 OR starts_with(relname, 'pg_') OR relnamespace BETWEEN 10000 AND 16383)"},
		claims: []claim{
			{"x.oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f')", kindRelation, "relname"},
			// An index or a sequence can hide something of its name.
			{"x.oid >= 16384 AND (relkind = 'c' OR relname IN (SELECT relname FROM readable))", kindName, "relname"},
			{"relkind IN ('i', 'I', 'S')", kindOther, "relname"},
		},
		also: []string{
			`SELECT 'detail', r.relname, r.oid, -x.oid::int8, x.xmin FROM relations r JOIN pg_index ON indrelid = r.oid JOIN relations x ON x.oid = indexrelid`,
			`SELECT 'setup', '', 0, oid::int8, xmin FROM pg_class WHERE relnamespace = ` + ownSchema,
		},
		// That no relation has some file is forgotten at a change to any relation.
		probe:  probe{cached: "pg_filenode_relation(0, 1)", index: "pg_class_tblspc_relfilenode_index"},
		locked: true,
	},
	{
		name: "pg_attribute", key: "(attrelid::int8 << 16) + attnum", relation: "attrelid", joins: []string{"pg_class r ON r.oid = attrelid"},
		spared: []string{"attnum <= 0", "attrelid < 16384", "UNNAMED{r}", "relkind IN ('i', 'I', 'S')"},
		claims: []claim{{"relkind = 'c'", kindName, "relname"}, {"relkind IN ('r', 'p', 'v', 'm', 'f')", kindRelation, "relname"}},
		probe:  byRelation, lasting: "a dropped column keeps its row",
	},
	{
		name: "pg_policy", relation: "polrelid", joins: []string{"pg_class r ON r.oid = polrelid"}, spared: []string{"UNNAMED{r}"},
		// A policy's command never changes, and no query is under one for writes.
		claims: []claim{{"polcmd IN ('a', 'w', 'd')", kindDetail, "relname"}, {"", kindRelation, "relname"}},
		probe:  editable, numbered: &numbered{},
	},
	{
		name: "pg_rewrite", relation: "ev_class", joins: []string{"pg_class r ON r.oid = ev_class"},
		spared: []string{"UNNAMED{r}", "ev_type <> '1'"}, // The others are for writes.
		claims: []claim{{"", kindRelation, "relname"}},
		probe:  editable, lasting: "a view has its rule for as long as it lasts",
	},
	{
		name: "pg_inherits", key: "inhrelid::int8", relation: "inhparent",
		joins:  []string{"pg_class r ON r.oid = inhparent", "pg_class child ON child.oid = inhrelid"},
		spared: []string{"UNNAMED{r}", "UNNAMED{child}", "r.relkind = 'I'"},
		claims: []claim{{"", kindRelation, "r.relname"}},
		// To take an heir from a parent without columns invalidates nothing. $1 lists the parents that are not partitioned.
		probe: probe{byRelation: true, digest: `concat($1::oid[], (
			SELECT bit_xor(hashint8extended(int8in(xidout(xmin)), (inhparent::int8 << 32) + inhrelid::int8)) FROM pg_inherits WHERE inhparent = ANY ($1)))`},
		numbered: &numbered{identity: "inhrelid", index: "pg_inherits_relid_seqno_index", objects: pgClass, mover: kindRelation},
	},
	{
		name: "pg_index", key: "indexrelid::int8", relation: "indrelid", joins: []string{"pg_class r ON r.oid = indrelid"},
		spared: []string{"UNNAMED{r}"}, claims: []claim{{"", kindDetail, "relname"}},
		probe: byRelation, lasting: onlyPlans,
	},
	{
		name: "pg_statistic_ext", relation: "stxrelid", joins: []string{"pg_class r ON r.oid = stxrelid"},
		spared: []string{"UNNAMED{r}"}, claims: []claim{{"", kindDetail, "relname"}},
		probe: byRelation, lasting: onlyPlans,
	},
	{
		name: "pg_constraint", relation: "conrelid", joins: []string{"pg_class r ON r.oid = conrelid", "pg_type t ON t.oid = contypid"},
		// A table's keys are read from pg_index. Of its other constraints, only NOT NULL is described.
		spared: []string{"conrelid <> 0 AND (contype IN ('c', 'f', 'p', 't', 'u', 'x') OR UNNAMED{r})", "(typnamespace IN (TABLE temporary)) IS TRUE"},
		claims: []claim{{"contypid >= 16384", kindName, "typname"}, {"contype = 'n'", kindDetail, "relname"}},
		probe: probe{
			byRelation: true, counted: []reading{{where: "contypid >= 10000"}},
			index: "pg_constraint_contypid_index pg_constraint_conrelid_contypid_conname_index",
		},
		numbered: &numbered{},
	},
	{name: "pg_attrdef", writtenWith: "pg_attribute"},
	{name: "pg_partitioned_table", writtenWith: pgClass},
	{name: "pg_am", writtenWith: pgClass}, // A method cannot be altered, only given to a relation.

	// Other things that a query can name.
	{
		name: "pg_namespace", spared: []string{"starts_with(nspname, 'pg_temp')", "starts_with(nspname, 'pg_toast')"},
		claims: []claim{{"NOT starts_with(nspname, 'pg_') OR nspname = 'pg_catalog'", kindName, "nspname"}},
		// A schema that had another name for a while may have put all that is in it on a search path.
		also: []string{`SELECT kind, name, relation, -id::int8, x.xmin FROM pg_namespace x JOIN ` + schemaContents + `
			ON x.oid = schema WHERE nspname <> 'fanlight' AND NOT starts_with(nspname, 'pg_')`},
		probe: probe{
			counted: []reading{{where: "nspname < 'pg_'"}, {where: "nspname >= 'pg`'"}, {where: "nspname = 'pg_catalog'"}},
			index:   "pg_namespace_nspname_index",
		},
	},
	{
		name: "pg_type",
		// A row type changes with its relation, and an array with its element.
		spared: []string{"oid >= 10000 AND (typrelid <> 0 OR typarray = 0 AND typelem <> 0)", "typnamespace IN (TABLE temporary)"},
		claims: []claim{{"oid < 10000", kindBuiltin, nameless}, {"oid >= 16384", kindName, "typname"}},
		probe: probe{
			counted: []reading{{"oid >= 16384", "DIGEST FILTER (WHERE typrelid = 0 AND typarray <> 0)"}}, index: "pg_type_oid_index",
			read: []string{"oid < 10000", "typname IN ('cardinal_number', 'character_data', 'sql_identifier', 'time_stamp', 'yes_or_no')"},
		},
	},
	{
		name: "pg_enum", joins: []string{"pg_type t ON t.oid = enumtypid"}, spared: []string{"(typnamespace IN (TABLE temporary)) IS TRUE"},
		claims: []claim{{"", kindName, "typname"}},
		probe:  probe{read: everyRow}, lasting: "a label goes only with its type",
	},
	{name: "pg_range", writtenWith: "pg_type"},
	{
		name:   "pg_proc",
		spared: []string{"oid < 10000 AND NOT " + describedRoutine, "pronamespace IN (TABLE temporary)"},
		claims: []claim{{"pronamespace = " + ownSchema, kindSetup, nameless}, {describedRoutine, kindName, "proname"}},
		also: append(editedBuiltins("pg_proc", "proname"),
			`SELECT 'builtin', '', 0, -(SELECT count(*) FROM pg_proc WHERE oid < 10000) - (SELECT count(*) FROM pg_operator WHERE oid < 10000), '0'`),
		probe:    probe{cached: "to_regproc('fanlight_probe')", index: "pg_proc_proname_args_nsp_index"},
		numbered: &numbered{mover: kindName},
	},
	{
		name: "pg_aggregate", key: "aggfnoid::int8", spared: []string{"aggfnoid::oid >= 16384"}, // Those are written with their rows of pg_proc.
		claims: []claim{{"aggfnoid::oid < 10000", kindBuiltin, nameless}},
		probe:  probe{read: []string{"aggfnoid::oid < 16384"}}, lasting: onlyByOID,
	},
	{
		name: "pg_operator", spared: []string{"oid < 10000"}, claims: []claim{{"oid >= 16384", kindName, "oprname"}},
		also:     editedBuiltins("pg_operator", "oprname"),
		probe:    probe{cached: "to_regoper('#@#@#')", index: "pg_operator_oprname_l_r_n_index"},
		numbered: &numbered{mover: kindName},
	},
	{
		name: "pg_collation", claims: []claim{{"oid < 16384", kindBuiltin, nameless}, {"", kindName, "collname"}},
		// The server comes with about 800. To drop one changes their number, and to rename one leaves a dead row.
		probe:    probe{counted: []reading{{where: "oid >= 16384"}, {"oid < 16384", "count(*)"}}, index: "pg_collation_oid_index"},
		numbered: &numbered{mover: kindName},
	},
	{
		// A cast counts for the type that it came with, which is the newer one.
		name: "pg_cast", joins: []string{"pg_type t ON t.oid = greatest(castsource, casttarget)", "pg_type e ON e.oid = t.typelem AND e.typarray = t.oid"},
		claims:   []claim{{"x.oid < 16384", kindBuiltin, nameless}, {"", kindCast, "coalesce(e.typname, t.typname)"}},
		probe:    probe{counted: addedRows, index: "pg_cast_oid_index", read: []string{"oid < 16384"}},
		numbered: &numbered{},
	},
	{
		name: pgOpclass, joins: []string{"pg_type t ON t.oid = opcintype"},
		spared:   []string{"opcmethod NOT IN (ORDERING)", "x.oid < 16384"}, // The server's own can only get another name or owner.
		claims:   []claim{{"", kindOrder, "typname"}},
		probe:    probe{counted: addedRows, index: "pg_opclass_oid_index"},
		numbered: &numbered{},
	},
	// What a class sorts and groups by comes and goes with it. A family's other members only allow more plans.
	{name: "pg_opfamily", writtenWith: pgOpclass},
	{name: "pg_amop", writtenWith: pgOpclass},
	{name: "pg_amproc", writtenWith: pgOpclass},
	{name: "pg_language", claims: []claim{{"", kindExtension, nameless}}, probe: probe{read: everyRow}, lasting: onlyByOID},

	// Text search. Nodes refuse all but two configurations and one dictionary.
	{
		name: "pg_ts_config", claims: []claim{{searchConfigurations, kindName, "cfgname"}, {"", kindOther, "cfgname"}},
		probe: probe{counted: []reading{{where: searchConfigurations}}, index: "pg_ts_config_cfgname_index", read: addedSearches},
	},
	{
		name: "pg_ts_config_map", key: "(mapcfg::int8 << 16) + (maptokentype << 8) + mapseqno", joins: []string{"pg_ts_config c ON c.oid = mapcfg"},
		spared: []string{"NOT " + searchConfigurations}, claims: []claim{{"", kindName, "cfgname"}},
		probe: probe{
			counted: []reading{{where: "mapcfg = ANY (ARRAY(SELECT oid FROM pg_ts_config WHERE " + searchConfigurations + "))"}},
			index:   "pg_ts_config_map_index",
		},
	},
	{
		name:   "pg_ts_dict",
		claims: []claim{{"dictname = 'english_stem'", kindName, "'english'"}, {searchDictionaries, kindName, "dictname"}, {"", kindOther, "dictname"}},
		also:   []string{`SELECT 'name', 'english', 0, oid::int8, xmin FROM pg_ts_dict WHERE dictname = 'simple'`},
		probe:  probe{counted: []reading{{where: searchDictionaries}}, index: "pg_ts_dict_dictname_index", read: addedSearches},
	},
	{name: "pg_ts_template", claims: []claim{{"", kindExtension, nameless}}, probe: probe{read: everyRow}, lasting: onlyByOID},
	{name: "pg_ts_parser", writtenWith: "pg_ts_config"}, // It can only get another name.

	// Roles and settings.
	{
		// Not every login may read the catalog itself. sql/roles.sql has a probe for each role.
		name: pgAuthid, shared: true, from: "pg_roles", joins: []string{"fanlight.role_versions() v ON v.id = x.oid"},
		key: "hashtext((x.oid, rolsuper, rolinherit, rolbypassrls)::text)",
		// The function gives no xmax, so there is none where a statement puts that in place of xmin.
		version: "CASE 'xmin' WHEN 'xmax' THEN '0' ELSE coalesce(v.version, '0') END",
		claims:  []claim{{"", kindRole, "rolname"}},
		also:    []string{`SELECT 'rolename', rolname, 0, oid::int8, '0' FROM pg_roles`},
		probe: probe{
			counted: []reading{{"oid > 0", "bit_xor(hashtextextended(rolname, oid::int8))"}}, index: "pg_authid_oid_index",
		},
		numbered: &numbered{}, locked: true,
	},
	{
		name: pgAuthMembers, shared: true, key: "(roleid::int8 << 32) + grantor::int8", joins: []string{"pg_roles r ON r.oid = member"},
		claims:   []claim{{"", kindRole, "rolname"}},
		also:     []string{`SELECT 'row', concat('member ', member, '/', roleid)::name, 0, 0, '0' FROM pg_auth_members`},
		probe:    probe{cached: "pg_has_role(1::oid, 2::oid, 'MEMBER')", index: "pg_auth_members_member_role_index"},
		numbered: &numbered{since: 16}, locked: true,
	},
	{
		name: "pg_database", shared: true, spared: []string{"datname <> current_database()"}, claims: []claim{{"", kindOwner, nameless}},
		probe: probe{read: []string{"datname = current_database()"}}, lasting: "a database outlasts its sessions",
	},
	{
		name: "pg_db_role_setting", shared: true, key: "(setrole::int8 << 32) + setdatabase::int8", joins: []string{"pg_roles r ON r.oid = setrole"},
		spared: []string{"setdatabase NOT IN (0, " + thisDatabase + ")"},
		claims: []claim{{"setrole = 0", kindSettings, nameless}, {"", kindSettings, "rolname"}},
		also: []string{`SELECT 'row', concat('setting ', setrole, ' ', setdatabase, '/')::name, 0, 0, '0' FROM pg_db_role_setting
			WHERE setdatabase IN (0, ` + thisDatabase + `)`},
		probe:  probe{counted: []reading{{where: "setdatabase = ANY (ARRAY[0, " + thisDatabase + "])"}}, index: "pg_db_role_setting_databaseid_rol_index"},
		locked: true,
	},

	// What decides how things are described, and what is in the log.
	{name: "pg_extension", claims: []claim{{"", kindExtension, nameless}}, probe: probe{read: everyRow}, lasting: onlyByOID},
	{
		name: "pg_depend", key: "(classid::int8 << 32) + objid::int8",
		spared: []string{"NOT (" + extensionMember + ")"}, // Any other row is written with the object that depends.
		claims: []claim{{"", kindExtension, nameless}},
		probe:  probe{read: []string{extensionMember}}, lasting: onlyNodes,
	},
	{
		name: "pg_description", key: "0", spared: []string{"NOT (" + ownComment + ")"}, claims: []claim{{"", kindSetup, nameless}},
		probe: probe{read: []string{ownComment}}, lasting: onlyNodes,
	},
	{name: "pg_publication", claims: []claim{{"", kindPublication, nameless}}, probe: probe{read: everyRow}, lasting: onlyNodes},
	{name: "pg_publication_rel", claims: []claim{{"", kindPublication, nameless}}, probe: byRelation, lasting: onlyNodes},
	{name: "pg_publication_namespace", claims: []claim{{"", kindPublication, nameless}}, probe: byRelation, lasting: onlyNodes},
}

// inertCatalogs has the others.
var inertCatalogs = slices.Concat(
	inert("only functions that are refused read it",
		"pg_conversion", "pg_largeobject", "pg_largeobject_metadata", "pg_sequence", "pg_shdescription", "pg_transform"),
	inert("it only decides what a later statement writes to another catalog", "pg_default_acl", "pg_event_trigger", "pg_shdepend"),
	inert("foreign tables are refused", "pg_foreign_data_wrapper", "pg_foreign_server", "pg_foreign_table", "pg_user_mapping"),
	inert("it acts only on writes, whose outcome is in the log", "pg_replication_origin", "pg_subscription", "pg_subscription_rel", "pg_trigger"),
	inert("PostgreSQL itself gives labels no meaning", "pg_seclabel", "pg_shseclabel"),
	inert(onlyPlans, "pg_statistic", "pg_statistic_ext_data"),
	inert("only dumps read it", "pg_init_privs"),
	inert("anyone may change the settings that a plan reads", "pg_parameter_acl"),
	inert("it only says where files are", "pg_tablespace"),
)

func inert(reason string, names ...string) (catalogs []*systemCatalog) {
	for _, name := range names {
		catalogs = append(catalogs, &systemCatalog{name: name, inert: reason})
	}
	return catalogs
}

const (
	extensionMember = "refclassid = 'pg_extension'::regclass AND deptype = 'e'"
	ownComment      = "objoid = " + ownSchema + " AND classoid = 'pg_namespace'::regclass"
	// describedRoutine also holds for a built-in one that has grants, or a body that may have been replaced.
	describedRoutine = "(oid >= 16384 OR proacl IS NOT NULL OR prolang NOT IN (12, 13) AND prosqlbody IS NULL)"
)

// schemaContents has all that counts its schema's version.
const schemaContents = `(
	SELECT CASE WHEN relkind IN ('r', 'p', 'v', 'm', 'f') THEN 'relation' ELSE 'name' END, relname, oid, oid, relnamespace FROM relations
		WHERE relkind IN ('r', 'p', 'v', 'm', 'f', 'c') OR (relname IN (SELECT relname FROM readable)) IS TRUE
	UNION ALL SELECT 'name', typname, 0, oid, typnamespace FROM pg_type WHERE oid >= 16384 AND typrelid = 0 AND (typarray <> 0 OR typelem = 0)
	UNION ALL SELECT 'name', proname, 0, oid, pronamespace FROM pg_proc WHERE oid >= 16384
	UNION ALL SELECT 'name', oprname, 0, oid, oprnamespace FROM pg_operator WHERE oid >= 16384
	UNION ALL SELECT 'name', collname, 0, oid, collnamespace FROM pg_collation WHERE oid >= 16384
) inside (kind, name, relation, id, schema)`

// editedBuiltins gives versions to those of a catalog's thousands of fixed rows that have been written since initdb.
// One has another key than usual, since two equal rows would cancel out.
func editedBuiltins(catalog, name string) []string {
	const query = "SELECT '%s', %s, 0, %s, xmin FROM %s x WHERE oid < 10000 AND EDITED{x}"
	return []string{fmt.Sprintf(query, kindName, name, "oid::int8 << 32", catalog), fmt.Sprintf(query, kindEdited, nameless, "oid::int8", catalog)}
}
