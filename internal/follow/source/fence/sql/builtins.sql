-- PostgreSQL's own functions, operators, types and casts, each with a key and a name. The definition is given for those
-- that have been written since initdb, or with $1 for all. It has only what can change a result, so not the owner, the
-- grants, the cost, the volatility or LEAKPROOF.
SELECT concat(p.oid), concat(proname), CASE WHEN $1 OR EDITED{p} OR EDITED{a} THEN
  concat_ws(' ', proname, pronamespace, prokind, prolang, prosecdef, proisstrict, proretset, prorettype, proargtypes, provariadic,
    proargnames, proargmodes, proconfig, prosrc, pg_get_expr(proargdefaults, 0),
    -- To print a body that reads a table would wait for its lock.
    CASE WHEN prosqlbody IS NOT NULL THEN CASE WHEN NOT EXISTS (SELECT FROM pg_depend WHERE classid = p.tableoid AND objid = p.oid)
      THEN pg_get_function_sqlbody(p.oid) END END,
    aggtransfn::oid, aggfinalfn::oid, aggtranstype, agginitval, aggmtransfn::oid, aggminvtransfn::oid, aggmfinalfn::oid, aggminitval, aggsortop) END
FROM pg_proc p LEFT JOIN pg_aggregate a ON aggfnoid = p.oid WHERE p.oid < 10000
UNION ALL
SELECT concat(oid), concat(oprname), CASE WHEN $1 OR EDITED{o} THEN concat_ws(' ', oprname, oprnamespace, oprleft, oprright, oprresult, oprcode::oid) END
FROM pg_operator o WHERE oid < 10000
UNION ALL
SELECT concat(oid), concat(typname), CASE WHEN $1 OR EDITED{t} THEN
  concat_ws(' ', typname, typnamespace, typcategory, typispreferred, typinput::oid, typoutput::oid, typmodin::oid, typsubscript::oid, typcollation) END
FROM pg_type t WHERE oid < 10000
UNION ALL
SELECT concat(castsource, '-', casttarget), concat(s.typname, '::', t.typname), CASE WHEN $1 OR EDITED{c} THEN concat_ws(' ', castcontext, castmethod, castfunc) END
FROM pg_cast c JOIN pg_type s ON s.oid = castsource JOIN pg_type t ON t.oid = casttarget WHERE c.oid < 16384
