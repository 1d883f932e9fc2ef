-- The functions behind extensions' types, and behind the casts of citext, which nodes take for built in. Each has the name of
-- its type or cast, as catalog.Catalog.Edited would.
SELECT unnest(ARRAY[typinput::oid, typoutput::oid, typmodin::oid, typmodout::oid, typsubscript::oid]), concat(typname)
FROM pg_type WHERE oid >= 16384 AND typtype = 'b' AND typarray <> 0
UNION ALL
SELECT castfunc, concat(s.typname, '::', t.typname) FROM pg_cast c JOIN pg_type s ON s.oid = castsource JOIN pg_type t ON t.oid = casttarget
WHERE c.oid >= 16384 AND t.typname = 'citext'
