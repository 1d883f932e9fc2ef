-- The server's configuration has app.deep, app.quoted, app.own and request.jwt.claim.deep, and the token has no such claims.
CREATE FUNCTION inner_helper(name text) RETURNS text LANGUAGE sql STABLE AS 'SELECT current_setting(name, true)'
CREATE FUNCTION outer_helper(name text) RETURNS text LANGUAGE sql STABLE AS 'SELECT inner_helper(name)'
CREATE FUNCTION quoted() RETURNS text LANGUAGE sql STABLE AS $$ SELECT current_setting($q$app.quoted$q$, true) $$
CREATE VIEW deep AS SELECT outer_helper('app.deep')
CREATE VIEW deep_claim AS SELECT outer_helper('request.jwt.claim.deep')
CREATE VIEW unset AS SELECT outer_helper('App.Unset')
map app.*=*
! remove the default ? TABLE deep
! remove the default ? TABLE deep_claim
! remove the default ? SELECT quoted()
? TABLE unset

-- These names stand nowhere in the schema.
! --setting app.own=CLAIM ? SELECT outer_helper('app.own')
! --setting app.own=CLAIM ? SELECT current_setting('app.own', true)
map app.*=* app.own=own app.other=other
! remove the default ? SELECT outer_helper('app.own')
? SELECT outer_helper('app.other')
request SET app.sub = 'ann'
? SELECT outer_helper('app.sub')

-- The configuration also has App.Mixed, app.a$b, app.größe, app.typed and request.jwt.claim.a$b, and empty values for app.empty and app.blank.
CREATE FUNCTION joined(name text) RETURNS text LANGUAGE sql STABLE RETURN current_setting('app.' || name, true)
CREATE VIEW mixed AS SELECT outer_helper('APP.mixED')
CREATE VIEW dollar AS SELECT outer_helper('app.a$b')
CREATE VIEW dollar_claim AS SELECT outer_helper('request.jwt.claim.a$b')
CREATE VIEW umlaut AS SELECT current_setting('app.größe', true)
CREATE VIEW typed AS SELECT outer_helper('app.typed'::name)
CREATE VIEW empty AS SELECT current_setting('app.empty', true)
CREATE VIEW deep_empty AS SELECT outer_helper('app.blank')
! remove the default ? TABLE mixed
! computed name ? SELECT joined('deep')
! remove the default ? TABLE dollar
! remove the default ? TABLE dollar_claim
! =CLAIM ? TABLE umlaut
! =CLAIM ? TABLE typed
? TABLE empty
? TABLE deep_empty
