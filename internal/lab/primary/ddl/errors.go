package ddl

import "github.com/fanlight/fanlight/internal/sql/sqlerr"

const (
	dependentObjects  sqlerr.Code = "2BP01"
	undefinedSchema   sqlerr.Code = "3F000"
	duplicateColumn   sqlerr.Code = "42701"
	duplicateObject   sqlerr.Code = "42710"
	duplicateFunction sqlerr.Code = "42723"
	ambiguousFunction sqlerr.Code = "42725"
	wrongObjectType   sqlerr.Code = "42809"
	invalidForeignKey sqlerr.Code = "42830"
	duplicateSchema   sqlerr.Code = "42P06"
	duplicateTable    sqlerr.Code = "42P07"
	invalidFunction   sqlerr.Code = "42P13"
	invalidTable      sqlerr.Code = "42P16"
	invalidDefinition sqlerr.Code = "42P17"
	invalidGrant      sqlerr.Code = "0LP01"
	tooManyColumns    sqlerr.Code = "54011"
)

// ignoreMissing drops the error that IF EXISTS excuses.
func ignoreMissing(err error, missingOK bool) error {
	if err == nil || !missingOK {
		return err
	}
	switch sqlerr.From(err).Code {
	case sqlerr.UndefinedTable, sqlerr.UndefinedColumn, sqlerr.UndefinedObject, sqlerr.UndefinedFunction, undefinedSchema:
		return nil
	}
	return err
}

// ignoreDuplicate drops the error that IF NOT EXISTS excuses.
func ignoreDuplicate(err error, duplicateOK bool) error {
	if err != nil && duplicateOK && sqlerr.From(err).Code == duplicateTable {
		return nil
	}
	return err
}
