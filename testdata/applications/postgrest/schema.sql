-- Clinics: appointments, records and invoices for several practices. Tables are private, and the schema api has views of them.
create extension btree_gist;
create extension citext;
create extension ltree;
create extension unaccent;
create extension pg_trgm;

create role web_anon nologin;
create role patient nologin;
create role staff nologin;
create role doctor nologin in role staff;
create role manager nologin in role staff;
create role api_views nologin;
create role authenticator noinherit login;
grant web_anon, patient, staff, doctor, manager to authenticator;

create schema data;
create schema api;
create schema request;
-- PostgREST puts the exposed schema on the path of each request.
do $$ begin execute format('alter database %I set search_path = api, public', current_database()); end $$;
grant usage on schema api, request, data to web_anon, patient, staff, api_views;

create function request.claim(name text) returns text language sql stable as $$
  select nullif(current_setting('request.jwt.claims', true), '')::json ->> name
$$;
create function request.user_id() returns int language plpgsql stable as $$
begin
  return request.claim('user_id')::int;
exception when others then
  return null;
end $$;
create function request.clinic_id() returns int language sql stable return request.claim('clinic_id')::int;

create domain data.email as citext check (value ~ '^[^@]+@[^@]+$');
create domain data.amount as numeric(10, 2) check (value >= 0);
create type data.visit_status as enum ('booked', 'arrived', 'done', 'cancelled');

create table data.clinics (id serial primary key, name text not null, time_zone text not null, location point, listed boolean not null default true);
create table data.departments (id serial primary key, clinic_id int not null references data.clinics, name text not null, path ltree not null);
create table data.accounts (
  id serial primary key,
  clinic_id int not null references data.clinics,
  email data.email not null unique,
  password text not null default '',
  first_name text not null,
  last_name text not null,
  role name not null
);
create table data.employees (
  id int primary key references data.accounts,
  department_id int references data.departments,
  reports_to int references data.employees,
  employed daterange not null default daterange(current_date - 30, null)
);
create table data.patients (id int primary key references data.accounts, born date not null, guardian_id int references data.accounts, details jsonb not null default '{}');
create table data.services (id serial primary key, clinic_id int not null references data.clinics, name text not null, duration interval not null, price data.amount not null);
create table data.employee_services (employee_id int references data.employees, service_id int references data.services, primary key (employee_id, service_id));
create table data.shifts (employee_id int references data.employees, weekday smallint, starts time not null, ends time not null, primary key (employee_id, weekday));
create table data.appointments (
  id serial primary key,
  clinic_id int not null references data.clinics,
  patient_id int not null references data.patients,
  doctor_id int not null references data.employees,
  service_id int not null references data.services,
  during tstzrange not null,
  status data.visit_status not null default 'booked',
  exclude using gist (doctor_id with =, during with &&) where (status <> 'cancelled')
);
create table data.consents (patient_id int references data.patients, doctor_id int references data.employees, valid tstzrange not null, primary key (patient_id, doctor_id));
create table data.records (id serial primary key, patient_id int not null references data.patients, author_id int not null references data.employees, note text not null, labels jsonb not null default '[]', search tsvector);
create trigger index_note before insert or update on data.records for each row execute function tsvector_update_trigger(search, 'pg_catalog.english', note);
create table data.invoices (id serial primary key, clinic_id int not null references data.clinics, patient_id int not null references data.patients, issued date not null, paid boolean not null default false);
create table data.invoice_lines (invoice_id int references data.invoices on delete cascade, line smallint, description text not null, quantity int not null, price data.amount not null, total numeric generated always as (quantity * price) stored, primary key (invoice_id, line));
create table data.notices (id serial primary key, clinic_id int not null references data.clinics, audience name not null, body text not null);
create table data.audit_log (at timestamptz not null default now(), clinic_id int, actor name not null default current_user, address inet, action text, change jsonb) partition by range (at);
create table data.audit_log_2025 partition of data.audit_log for values from ('2025-01-01') to ('2026-01-01');
create table data.audit_log_rest partition of data.audit_log default;

create function data.manages(employee int) returns boolean language plpgsql stable security definer set search_path = data, pg_temp as $$
declare
  boss int := employee;
begin
  while boss is not null loop
    if boss = request.user_id() then
      return true;
    end if;
    select reports_to into boss from employees where id = boss;
  end loop;
  return false;
end $$;
create function data.my_department() returns ltree language sql stable security definer as $$
  select d.path from data.departments d join data.employees e on e.department_id = d.id
  where e.id = request.user_id() and e.employed @> current_date
$$;
create function data.my_family() returns int[] language sql stable security definer as $$
  select coalesce(array_agg(id), '{}') from data.patients
  where id = request.user_id() or (guardian_id = request.user_id() and age(born) < interval '18 years')
$$;

do $$
declare t text;
begin
  for t in select relname from pg_class where relnamespace = 'data'::regnamespace and relkind in ('r', 'p') and not relispartition loop
    execute format('alter table data.%I enable row level security', t);
  end loop;
end $$;
create policy listed on data.clinics for select using (listed or id = request.clinic_id());
create policy below_mine on data.departments for select to staff using (path <@ data.my_department());
create policy same_clinic on data.accounts for select to staff using (clinic_id = request.clinic_id());
create policy own on data.accounts for select using (email = current_setting('request.jwt.claims', true)::json ->> 'email' or id = any (data.my_family()) or role = 'doctor');
create policy current_staff on data.employees for select using (upper_inf(employed) or data.manages(id));
create policy family_or_staff on data.patients using (id = any (data.my_family()) or (pg_has_role(current_user, 'staff', 'member') and exists (select from data.accounts a where a.id = patients.id)));
create policy of_clinic on data.services for select using (clinic_id in (select id from data.clinics));
create policy everyone on data.employee_services for select using (true);
create policy team on data.shifts for select to staff using (data.manages(employee_id));
create policy involved on data.appointments using (
  case current_user
    when 'patient' then patient_id = any (data.my_family())
    when 'doctor' then doctor_id = request.user_id()
    when 'manager' then clinic_id = request.clinic_id()
    else false
  end);
create policy parties on data.consents for select using (request.user_id() in (patient_id, doctor_id));
create policy with_consent on data.records for select to doctor using (
  author_id = request.user_id() or exists (select 1 from data.consents c where c.patient_id = records.patient_id and c.doctor_id = request.user_id() and c.valid @> now()));
create policy released on data.records for select to patient using (patient_id = any (data.my_family()) and not labels @? '$[*] ? (@.kind == "withheld")');
create policy billed on data.invoices for select using (
  (request.claim('role') = 'manager' and clinic_id = request.clinic_id()) or patient_id = request.user_id());
create policy of_invoice on data.invoice_lines for select using (exists (select from data.invoices i where i.id = invoice_id));
create policy addressed on data.notices for select using (clinic_id = request.clinic_id() and pg_has_role(audience, 'member'));
create policy auditors on data.audit_log for select to manager using (
  clinic_id = request.clinic_id() and 'audit:read' = any (string_to_array(request.claim('scope'), ' ')));

grant select on data.clinics, data.services, data.employee_services to web_anon;
grant select on all tables in schema data to patient, staff, api_views;
revoke select on data.accounts, data.audit_log_2025, data.audit_log_rest from patient, staff;
grant select (id, clinic_id, email, first_name, last_name, role) on data.accounts to patient, staff;

create view api.clinics with (security_invoker) as select * from data.clinics;
create view api.services with (security_invoker) as select * from data.services;
create view api.employee_services with (security_invoker) as select * from data.employee_services;
create view api.departments with (security_invoker) as select id, name, path, nlevel(path) as depth from data.departments;
create view api.people with (security_invoker) as select id, email, first_name, last_name, role from data.accounts;
create view api.patients with (security_invoker) as
  select p.id, a.first_name, a.last_name, date_part('year', age(p.born))::int as age, p.details from data.patients p join data.accounts a using (id);
create view api.shifts with (security_invoker) as select *, ends - starts as hours from data.shifts;
create view api.appointments with (security_invoker) as select *, lower(during) as starts_at, upper(during) - lower(during) as length from data.appointments;
create view api.records with (security_invoker) as select * from data.records;
create view api.notices with (security_invoker) as select * from data.notices;
create view api.audit_log with (security_invoker) as select * from data.audit_log;
create view api.invoices with (security_barrier) as
  select id, 'INV-' || to_char(issued, 'YYYY') || '-' || lpad(id::text, 5, '0') as number, patient_id, issued, paid from data.invoices;
create view api.invoice_lines as select * from data.invoice_lines;
create view api.monthly_revenue as
  select date_trunc('month', i.issued)::date as month, sum(l.total) as revenue, sum(sum(l.total)) over (order by date_trunc('month', i.issued)::date) as running_total
  from data.invoices i join data.invoice_lines l on l.invoice_id = i.id group by 1;
alter view api.invoices owner to api_views;
alter view api.invoice_lines owner to api_views;
alter view api.monthly_revenue owner to api_views;
grant select on api.clinics, api.services to web_anon;
grant select on all tables in schema api to patient, staff;

-- A computed field and a computed relationship.
create function api.full_name(api.people) returns text language sql immutable as $$ select $1.first_name || ' ' || $1.last_name $$;
create function api.next_visit(api.patients) returns setof api.appointments rows 1 language sql stable as $$
  select * from api.appointments where patient_id = $1.id and status = 'booked' order by starts_at limit 1
$$;

create function api.search_people(q text) returns setof api.people language sql stable as $$
  select * from api.people where unaccent(q) <% unaccent(first_name || ' ' || last_name)
$$;
create function api.free_slots(doctor int, day date) returns table (slot timestamptz) language sql stable security definer as $$
  select s from data.shifts sh
  join data.accounts a on a.id = sh.employee_id
  join data.clinics c on c.id = a.clinic_id,
  generate_series((day + sh.starts) at time zone c.time_zone, (day + sh.ends) at time zone c.time_zone - interval '30 min', interval '30 min') s
  where sh.employee_id = doctor and sh.weekday = extract(isodow from day)
    and not exists (select from data.appointments ap where ap.doctor_id = doctor and ap.status <> 'cancelled' and ap.during && tstzrange(s, s + interval '30 min'))
  order by s
$$;
create function api.org_chart() returns table (id int, depth int, chain int[]) language sql stable as $$
  with recursive chart(id, depth, chain) as (
    select id, 1, array[id] from data.employees where reports_to is null
    union all
    select e.id, c.depth + 1, c.chain || e.id from data.employees e join chart c on e.reports_to = c.id where e.id <> all (c.chain)
  ) select * from chart order by chain
$$;
create function api.balance(patient_id int, out owed numeric, out invoices bigint) language plpgsql stable as $$
begin
  if request.user_id() is null then
    raise insufficient_privilege using message = 'Sign in first', hint = 'Send a bearer token';
  end if;
  select coalesce(sum(l.total), 0), count(distinct i.id) into owed, invoices
  from api.invoices i join api.invoice_lines l on l.invoice_id = i.id where i.patient_id = balance.patient_id and not i.paid;
end $$;
create function api.whoami() returns json language sql stable as $$
  select json_build_object('role', current_user, 'id', request.user_id(), 'staff', pg_has_role('staff', 'member'))
$$;
create function api.nearest_clinics(x float8, y float8) returns setof api.clinics language sql stable as $$
  select * from api.clinics order by location <-> point(x, y) limit 3
$$;
