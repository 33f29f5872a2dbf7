package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/ledger/budget"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/schema"
)

func (s *Server) addTableRoutes() {
	const tablesPath = "/v1/datasets/{name}/tables"
	handleJSON(s, route{
		name: "getTables", method: http.MethodGet, path: tablesPath, roles: catalog.Steward | catalog.Auditor,
		summary: "List a dataset's shared tables, with what each cost and answered",
	}, s.getTables)
	handleJSON(s, route{
		name: "changeTables", method: http.MethodPatch, path: tablesPath, roles: catalog.Steward,
		summary: "Declare, forbid or bound a dataset's shared tables",
	}, s.changeTables)
}

func (s *Server) getTables(c *call, _ none) (apitypes.Tables, error) {
	dataset, err := s.dataset(c)
	if err != nil {
		return apitypes.Tables{}, err
	}
	return s.Jobs.Tables(c.context(), dataset)
}

func (s *Server) changeTables(c *call, change apitypes.TablesChange) (apitypes.Tables, error) {
	dataset, err := s.dataset(c)
	if err != nil {
		return apitypes.Tables{}, err
	}
	table := dataset.Schema
	dataset, err = s.Catalog.Configure(c.context(), c.user.Name, table.Name, func(settings *budget.Settings) error {
		if err := applyTables(table, settings, change); err != nil {
			return badRequest("bad_table", "%v", err)
		}
		return nil
	})
	if err == nil {
		err = s.Accounts.AwaitSettings(c.context(), dataset)
	}
	if err != nil {
		return apitypes.Tables{}, err
	}
	return s.Jobs.Tables(c.context(), dataset)
}

func applyTables(dataset *schema.Schema, settings *budget.Settings, change apitypes.TablesChange) error {
	if len(change.Declare)+len(change.Drop)+len(change.Forbid)+len(change.Allow) > 4*budget.MaxTableOrders {
		return errors.New("that is too many changes at once")
	}
	settings.Tables = cmp.Or(settings.Tables, &budget.Tables{})
	tables := settings.Tables
	tables.Percent = cmp.Or(change.Percent, tables.Percent)
	for _, name := range change.Drop {
		if table, err := query.ParseTable(name, dataset); err == nil {
			name = table.Name
		}
		if !slices.ContainsFunc(tables.Declared, isOrderOf(name)) {
			return fmt.Errorf("%.80q is not declared; to be rid of a table that demand chose, forbid one of its columns", name)
		}
		tables.Declared = slices.DeleteFunc(tables.Declared, isOrderOf(name))
	}
	for _, declared := range change.Declare {
		table, err := query.ParseTable(declared.Table, dataset)
		if err == nil {
			_, err = table.Prepare(0, declared.Rho)
		}
		if err != nil {
			return err
		}
		order := &budget.TableOrder{Table: table.Name, Cost: int64(declared.Rho), Days: min(declared.Days, math.MaxUint16)}
		tables.Declared = append(slices.DeleteFunc(tables.Declared, isOrderOf(table.Name)), order)
	}
	if err := forbidColumns(dataset, tables, change); err != nil {
		return err
	}
	if err := settings.Validate(); err != nil {
		return err
	}
	var total privacy.Rho
	for _, order := range tables.Declared {
		total = min(total+privacy.Rho(order.Cost), privacy.MaxRho+1)
	}
	if limit := settings.TableLimit(dataset.DayCap()); total > limit && len(change.Declare) > 0 {
		return fmt.Errorf("the declared tables would cost rho %s a day, and tables may spend %s, which is %d%% of a day's cap", total, limit, settings.TablePercent())
	}
	return nil
}

func isOrderOf(name string) func(*budget.TableOrder) bool {
	return func(order *budget.TableOrder) bool { return order.Table == name }
}

// forbidColumns also ends the orders that demand has made with those columns.
func forbidColumns(dataset *schema.Schema, tables *budget.Tables, change apitypes.TablesChange) error {
	for i, name := range slices.Concat(change.Forbid, change.Allow) {
		index := dataset.Index(name)
		if index < 0 {
			return fmt.Errorf("%s has no column %.40q", dataset.Name, name)
		}
		name = dataset.Columns[index].Name
		tables.Forbidden = slices.DeleteFunc(tables.Forbidden, func(other string) bool { return other == name })
		if i < len(change.Forbid) {
			tables.Forbidden = append(tables.Forbidden, name)
		}
	}
	tables.Chosen = slices.DeleteFunc(tables.Chosen, func(order *budget.TableOrder) bool {
		table, err := query.ParseTable(order.Table, dataset)
		return err != nil || slices.ContainsFunc(tables.Forbidden, table.Has)
	})
	return nil
}
