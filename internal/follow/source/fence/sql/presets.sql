-- What ALTER DATABASE and ALTER ROLE have set for sessions here, in the order of the fields of preset in inventory.go.
-- The digest is no MD5, which a server in FIPS mode refuses.
SELECT setrole, setdatabase, coalesce(rolname::text, ''), s.ctid, pg_relation_filenode('pg_db_role_setting'), int8in(xidout(s.xmin)),
  concat((SELECT hashtextextended(string_agg(concat(length(textsend(option_value)), ' ', option_name, '=', option_value), '' ORDER BY option_name COLLATE "C"), 0)
    FROM pg_options_to_table(setconfig)
    WHERE lower(option_name COLLATE "C") = ANY (fanlight.bearing_settings()) OR strpos(option_name, '.') > 0))
FROM pg_db_role_setting s LEFT JOIN pg_roles r ON r.oid = setrole
WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
