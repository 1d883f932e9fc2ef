-- name: clinics
-- GET /clinics?select=name,location,services(name,duration,price::text)&services.order=name&order=name
WITH pgrst_source AS (
  SELECT "api"."clinics"."name", "api"."clinics"."location", COALESCE("clinics_services_1"."clinics_services_1", '[]') AS "services" FROM "api"."clinics"
  LEFT JOIN LATERAL (SELECT json_agg("clinics_services_1")::jsonb AS "clinics_services_1" FROM (
    SELECT "services_1"."name", "services_1"."duration", CAST("services_1"."price" AS text) AS "price" FROM "api"."services" AS "services_1" WHERE "services_1"."clinic_id" = "api"."clinics"."id" ORDER BY "services_1"."name") AS "clinics_services_1") AS "clinics_services_1" ON TRUE
  ORDER BY "api"."clinics"."name")
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT * FROM pgrst_source) _postgrest_t;

-- name: doctors
-- GET /people?select=full_name,services(name)&role=eq.doctor
-- params: ["doctor"]
-- order: any
WITH pgrst_source AS (
  SELECT "api"."people"."full_name", COALESCE("people_services_1"."people_services_1", '[]') AS "services" FROM "api"."people"
  LEFT JOIN LATERAL (SELECT json_agg("people_services_1")::jsonb AS "people_services_1" FROM (
    SELECT "api"."services"."name" FROM "api"."services", "api"."employee_services" WHERE "api"."employee_services"."service_id" = "api"."services"."id" AND "api"."employee_services"."employee_id" = "api"."people"."id") AS "people_services_1") AS "people_services_1" ON TRUE
  WHERE "api"."people"."role" = $1)
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT * FROM pgrst_source) _postgrest_t;

-- name: person_by_email
-- GET /people?email=eq.MARTA@example.com
-- params: ["MARTA@example.com"]
WITH pgrst_source AS (
  SELECT "api"."people".* FROM "api"."people" WHERE "api"."people"."email" = $1)
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t)->0, 'null') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT * FROM pgrst_source) _postgrest_t;

-- name: people_by_name
-- GET /people?select=id&last_name=like(any).{G*,F*}&first_name=imatch.^[a-r]&order=id
-- params: ["{G%,F%}", "^[a-r]"]
WITH pgrst_source AS (
  SELECT "api"."people"."id" FROM "api"."people" WHERE "api"."people"."last_name" like ANY($1) AND "api"."people"."first_name" ~* $2 ORDER BY "api"."people"."id")
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT * FROM pgrst_source) _postgrest_t;

-- name: calendar
-- GET /appointments?select=*,...patients(last_name)&during=ov.[2025-06-02,2025-06-03)&status=not.eq.cancelled&order=during,id
-- params: ["[2025-06-02,2025-06-03)", "cancelled"]
WITH pgrst_source AS (
  SELECT "api"."appointments".*, "appointments_patients_1"."last_name" FROM "api"."appointments"
  LEFT JOIN LATERAL (SELECT "patients_1"."last_name" FROM "api"."patients" AS "patients_1" WHERE "patients_1"."id" = "api"."appointments"."patient_id") AS "appointments_patients_1" ON TRUE
  WHERE "api"."appointments"."during" && $1 AND NOT "api"."appointments"."status" = $2 ORDER BY "api"."appointments"."during", "api"."appointments"."id")
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT * FROM pgrst_source) _postgrest_t;

-- name: visits_by_status
-- GET /appointments?select=status,count(),length.sum()&order=status
WITH pgrst_source AS (
  SELECT "api"."appointments"."status", COUNT(*) AS "count", SUM("api"."appointments"."length") AS "sum" FROM "api"."appointments" GROUP BY "api"."appointments"."status" ORDER BY "api"."appointments"."status")
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT * FROM pgrst_source) _postgrest_t;

-- name: next_visits
-- GET /patients?select=first_name,age,next_visit(starts_at)&order=id
WITH pgrst_source AS (
  SELECT "api"."patients"."first_name", "api"."patients"."age", row_to_json("patients_next_visit_1".*)::jsonb AS "next_visit" FROM "api"."patients"
  LEFT JOIN LATERAL (SELECT "next_visit_1"."starts_at" FROM "api"."next_visit"("patients"::"api"."patients") AS "next_visit_1") AS "patients_next_visit_1" ON TRUE
  ORDER BY "api"."patients"."id")
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT * FROM pgrst_source) _postgrest_t;

-- name: allergies
-- GET /patients?select=id,details->insurer->>name,first:details->allergies->0&details->allergies=cs.["penicillin"]&order=id
-- params: ["insurer", "name", "allergies", "0", "allergies", "[\"penicillin\"]"]
WITH pgrst_source AS (
  SELECT "api"."patients"."id", "api"."patients"."details"->$1->>$2 AS "name", "api"."patients"."details"->$3->$4::int AS "first" FROM "api"."patients" WHERE "api"."patients"."details"->$5 @> $6 ORDER BY "api"."patients"."id")
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT * FROM pgrst_source) _postgrest_t;

-- name: patients_without_invoices
-- GET /patients?select=id,invoices()&invoices=is.null&order=id
WITH pgrst_source AS (
  SELECT "api"."patients"."id" FROM "api"."patients"
  LEFT JOIN LATERAL (SELECT json_agg("patients_invoices_1")::jsonb AS "patients_invoices_1" FROM (
    SELECT FROM "api"."invoices" AS "invoices_1" WHERE "invoices_1"."patient_id" = "api"."patients"."id") AS "patients_invoices_1") AS "patients_invoices_1" ON TRUE
  WHERE "patients_invoices_1" IS NULL ORDER BY "api"."patients"."id")
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT * FROM pgrst_source) _postgrest_t;

-- name: records
-- GET /records?select=id,note&search=plfts(english).headache&order=id
-- params: ["english", "headache"]
WITH pgrst_source AS (
  SELECT "api"."records"."id", "api"."records"."note" FROM "api"."records" WHERE "api"."records"."search" @@ plainto_tsquery($1, $2) ORDER BY "api"."records"."id")
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT * FROM pgrst_source) _postgrest_t;

-- name: invoices
-- GET /invoices?select=*,invoice_lines!inner(*)&invoice_lines.total=gte.40&invoice_lines.order=line&order=issued.desc&limit=2, with Prefer: count=exact
-- params: ["40", "2", "40"]
WITH pgrst_source AS (
  SELECT "api"."invoices".*, COALESCE("invoices_invoice_lines_1"."invoices_invoice_lines_1", '[]') AS "invoice_lines" FROM "api"."invoices"
  INNER JOIN LATERAL (SELECT json_agg("invoices_invoice_lines_1")::jsonb AS "invoices_invoice_lines_1" FROM (
    SELECT "invoice_lines_1".* FROM "api"."invoice_lines" AS "invoice_lines_1" WHERE "invoice_lines_1"."total" >= $1 AND "invoice_lines_1"."invoice_id" = "api"."invoices"."id" ORDER BY "invoice_lines_1"."line") AS "invoices_invoice_lines_1") AS "invoices_invoice_lines_1" ON "invoices_invoice_lines_1" IS NOT NULL
  ORDER BY "api"."invoices"."issued" DESC LIMIT $2),
pgrst_source_count AS (
  SELECT 1 FROM "api"."invoices" WHERE EXISTS (SELECT 1 FROM "api"."invoice_lines" AS "invoice_lines_1" WHERE "invoice_lines_1"."total" >= $3 AND "invoice_lines_1"."invoice_id" = "api"."invoices"."id"))
SELECT (SELECT pg_catalog.count(*) FROM pgrst_source_count) AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT * FROM pgrst_source) _postgrest_t;

-- name: revenue
-- GET /monthly_revenue?order=month
WITH pgrst_source AS (
  SELECT "api"."monthly_revenue".* FROM "api"."monthly_revenue" ORDER BY "api"."monthly_revenue"."month")
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT * FROM pgrst_source) _postgrest_t;

-- name: price_list
-- GET /services?select=name,price&order=id, with Accept: text/csv
WITH pgrst_source AS (
  SELECT "api"."services"."name", "api"."services"."price" FROM "api"."services" ORDER BY "api"."services"."id")
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  (SELECT coalesce(string_agg(a.k, ','), '') FROM (SELECT json_object_keys(r)::text AS k FROM (SELECT row_to_json(hh) AS r FROM pgrst_source AS hh LIMIT 1) s) a)
    || E'\n' || coalesce(string_agg(substring(_postgrest_t::text, 2, length(_postgrest_t::text) - 2), E'\n'), '') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT * FROM pgrst_source) _postgrest_t;

-- name: departments
-- GET /departments?order=path
WITH pgrst_source AS (
  SELECT "api"."departments".* FROM "api"."departments" ORDER BY "api"."departments"."path")
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT * FROM pgrst_source) _postgrest_t;

-- name: shifts
-- GET /shifts?starts=lt.12:00&order=employee_id,weekday
-- params: ["12:00"]
WITH pgrst_source AS (
  SELECT "api"."shifts".* FROM "api"."shifts" WHERE "api"."shifts"."starts" < $1 ORDER BY "api"."shifts"."employee_id", "api"."shifts"."weekday")
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT * FROM pgrst_source) _postgrest_t;

-- name: notices
-- GET /notices
-- order: any
WITH pgrst_source AS (
  SELECT "api"."notices".* FROM "api"."notices")
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT * FROM pgrst_source) _postgrest_t;

-- name: audit
-- GET /audit_log?at=gte.2025-01-01&order=at.desc, with Accept: application/vnd.pgrst.array+json;nulls=stripped
-- params: ["2025-01-01"]
WITH pgrst_source AS (
  SELECT "api"."audit_log".* FROM "api"."audit_log" WHERE "api"."audit_log"."at" >= $1 ORDER BY "api"."audit_log"."at" DESC)
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_strip_nulls(json_agg(_postgrest_t)), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT * FROM pgrst_source) _postgrest_t;

-- name: search_people
-- POST /rpc/search_people?select=id,last_name&order=id
-- params: ["{\"q\": \"goncalves\"}"]
WITH pgrst_source AS (
  SELECT "pgrst_call".* FROM (SELECT $1::json AS json_data) pgrst_payload,
  LATERAL (SELECT "q" FROM json_to_record(pgrst_payload.json_data) AS _("q" text) LIMIT 1) pgrst_body,
  LATERAL "api"."search_people"("q" := pgrst_body."q") pgrst_call)
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT "record"."id", "record"."last_name" FROM "pgrst_source" AS "record" ORDER BY "record"."id") _postgrest_t;

-- name: free_slots
-- POST /rpc/free_slots
-- params: ["{\"doctor\": 2, \"day\": \"2025-06-02\"}"]
WITH pgrst_source AS (
  SELECT "pgrst_call".* FROM (SELECT $1::json AS json_data) pgrst_payload,
  LATERAL (SELECT "doctor", "day" FROM json_to_record(pgrst_payload.json_data) AS _("doctor" integer, "day" date) LIMIT 1) pgrst_body,
  LATERAL "api"."free_slots"("doctor" := pgrst_body."doctor", "day" := pgrst_body."day") pgrst_call)
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT "record".* FROM "pgrst_source" AS "record") _postgrest_t;

-- name: org_chart
-- GET /rpc/org_chart
WITH pgrst_source AS (
  SELECT "pgrst_call".* FROM "api"."org_chart"() pgrst_call)
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT "record".* FROM "pgrst_source" AS "record") _postgrest_t;

-- name: balance
-- POST /rpc/balance
-- params: ["{\"patient_id\": 4}"]
WITH pgrst_source AS (
  SELECT "pgrst_call".* FROM (SELECT $1::json AS json_data) pgrst_payload,
  LATERAL (SELECT "patient_id" FROM json_to_record(pgrst_payload.json_data) AS _("patient_id" integer) LIMIT 1) pgrst_body,
  LATERAL "api"."balance"("patient_id" := pgrst_body."patient_id") pgrst_call)
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t)->0, 'null') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT "record".* FROM "pgrst_source" AS "record") _postgrest_t;

-- name: whoami
-- GET /rpc/whoami
WITH pgrst_source AS (
  SELECT pgrst_call.pgrst_scalar FROM (SELECT "api"."whoami"() pgrst_scalar) pgrst_call)
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t.pgrst_scalar)->0, 'null') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT "record".* FROM "pgrst_source" AS "record") _postgrest_t;

-- name: nearest_clinics
-- POST /rpc/nearest_clinics?select=name
-- params: ["{\"x\": -70, \"y\": 41}"]
WITH pgrst_source AS (
  SELECT "pgrst_call".* FROM (SELECT $1::json AS json_data) pgrst_payload,
  LATERAL (SELECT "x", "y" FROM json_to_record(pgrst_payload.json_data) AS _("x" double precision, "y" double precision) LIMIT 1) pgrst_body,
  LATERAL "api"."nearest_clinics"("x" := pgrst_body."x", "y" := pgrst_body."y") pgrst_call)
SELECT null::bigint AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total,
  coalesce(json_agg(_postgrest_t), '[]') AS body,
  nullif(current_setting('response.headers', true), '') AS response_headers,
  nullif(current_setting('response.status', true), '') AS response_status, '' AS response_inserted
FROM (SELECT "record"."name" FROM "pgrst_source" AS "record") _postgrest_t;
