-- name: book and cancel
insert into data.appointments values (5, 1, 5, 2, 1, '[2025-06-02 09:00Z,2025-06-02 09:30Z)', 'booked');
update data.appointments set status = 'cancelled' where id = 3;

-- name: give consent
insert into data.consents values (5, 2, tstzrange(now() - interval '1 day', now() + interval '1 year'));

-- name: release a record
update data.records set labels = '[]', note = 'The scan is clear. Headaches are from stress.' where id = 3;
insert into data.audit_log (clinic_id, address, action, change) values (1, '10.1.2.3', 'release', '{"record": 3}');

-- name: withdraw consent
update data.consents set valid = tstzrange(lower(valid), now() - interval '1 hour') where patient_id = 4;

-- name: reorganize
update data.employees set reports_to = 1 where id = 3;
update data.departments set path = 'riverside.children' where id = 3;

-- name: bill
insert into data.invoices values (4, 1, 4, '2025-07-01', false);
insert into data.invoice_lines values (4, 1, 'Scan', 1, 220.75);
update data.invoices set paid = true where id = 2;

-- name: change the guardian
update data.patients set guardian_id = null, details = '{"allergies": ["penicillin", "nuts"]}' where id = 5;

-- name: list a clinic
update data.clinics set listed = true, time_zone = 'Europe/Madrid';
update data.services set price = price * 1.1;

-- name: leave
update data.employees set employed = daterange(lower(employed), current_date - 2) where id = 2;
update data.accounts set last_name = 'Gonçalo' where id = 2;

-- name: make managers doctors too
grant doctor to manager;
