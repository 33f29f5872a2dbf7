// Prints what JDBC's metadata says of a database, as DBeaver and Metabase ask for it. The PG variables name the server and the user.

import java.sql.*;
import java.util.*;

public class Browse {
    static void print(String call, ResultSet rows, String... columns) throws SQLException {
        System.out.println(call + ":");
        while (rows.next()) {
            List<String> cells = new ArrayList<>();
            for (String column : columns) {
                cells.add(rows.getString(column));
            }
            System.out.println("  " + String.join(" ", cells));
        }
    }

    public static void main(String[] args) throws SQLException {
        String url = "jdbc:postgresql://" + System.getenv("PGHOST") + ":" + System.getenv("PGPORT") + "/ration";
        try (Connection connection = DriverManager.getConnection(url, System.getenv("PGUSER"), System.getenv("PGPASSWORD"))) {
            connection.setReadOnly(true);
            connection.setAutoCommit(false);
            connection.setTransactionIsolation(Connection.TRANSACTION_READ_UNCOMMITTED);
            DatabaseMetaData about = connection.getMetaData();
            System.out.println(connection.getSchema() + " " + connection.isValid(60) + " " + about.getMaxColumnNameLength() + " "
                + about.getMaxColumnsInIndex() + " " + about.getDefaultTransactionIsolation() + " " + about.getSQLKeywords().isEmpty());
            about.getSchemas().close();
            print("catalogs", about.getCatalogs(), "TABLE_CAT");
            print("schemas", about.getSchemas(null, "p%"), "TABLE_SCHEM");
            print("tables", about.getTables(null, null, "%", new String[] {"TABLE", "VIEW"}), "TABLE_SCHEM", "TABLE_NAME", "TABLE_TYPE", "REMARKS");
            print("tables like", about.getTables(null, "public", "%a_ms", null), "TABLE_NAME");
            print("columns", about.getColumns(null, "public", "%", "%"),
                "TABLE_NAME", "COLUMN_NAME", "DATA_TYPE", "TYPE_NAME", "COLUMN_SIZE", "ORDINAL_POSITION", "IS_NULLABLE", "COLUMN_DEF", "IS_AUTOINCREMENT");
            for (String table : List.of("patients", "claims", "visits")) {
                print("key of " + table, about.getPrimaryKeys(null, "public", table), "TABLE_NAME", "COLUMN_NAME", "KEY_SEQ", "PK_NAME");
                print("indexes", about.getIndexInfo(null, "public", table, false, true), "INDEX_NAME", "NON_UNIQUE", "COLUMN_NAME", "ORDINAL_POSITION", "ASC_OR_DESC");
                print("identifier", about.getBestRowIdentifier(null, "public", table, 0, true), "COLUMN_NAME", "TYPE_NAME");
                print("imported", about.getImportedKeys(null, "public", table), "FKCOLUMN_NAME");
                print("exported", about.getExportedKeys(null, "public", table), "FKCOLUMN_NAME");
                print("versions", about.getVersionColumns(null, "public", table), "COLUMN_NAME");
                about.getTablePrivileges(null, "public", table).close();
                about.getColumnPrivileges(null, "public", table, "%").close();
            }
            print("functions", about.getFunctions(null, "public", "%"), "FUNCTION_NAME");
            print("procedures", about.getProcedures(null, "public", "%"), "PROCEDURE_NAME");
            print("arguments", about.getProcedureColumns(null, "public", "%", "%"), "COLUMN_NAME");
            print("own types", about.getUDTs(null, "public", "%", new int[] {Types.DISTINCT}), "TYPE_NAME");
            for (ResultSet types = about.getTypeInfo(); types.next(); ) {
                if (types.getString("TYPE_NAME").equals("date")) {
                    System.out.println("date is " + types.getInt("DATA_TYPE"));
                }
            }
            ResultSetMetaData result = connection.createStatement().executeQuery("SELECT * FROM patients WHERE 1 <> 1 LIMIT 0").getMetaData();
            System.out.println(result.getColumnName(1) + " " + result.getColumnTypeName(1));
            connection.commit();
        }
    }
}
