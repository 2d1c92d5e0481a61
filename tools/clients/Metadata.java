// Prints what pgjdbc says of a database, one line for each step. Run by clients.py.
import java.sql.*;
import java.util.*;
import java.util.concurrent.Callable;

public class Metadata {
    static List<Object> rows(ResultSet rows, String... columns) throws SQLException {
        List<Object> all = new ArrayList<>();
        while (rows.next()) {
            List<Object> row = new ArrayList<>();
            for (String column : columns) row.add(rows.getObject(column));
            for (int place = 1; columns.length == 0 && place <= rows.getMetaData().getColumnCount(); place++) row.add(rows.getObject(place));
            all.add(row);
        }
        return all;
    }

    static List<Object> shape(Connection connection, String query) throws SQLException {
        ResultSetMetaData columns = connection.createStatement().executeQuery(query).getMetaData();
        List<Object> all = new ArrayList<>();
        for (int place = 1; place <= columns.getColumnCount(); place++) all.add(columns.getColumnName(place) + " " + columns.getColumnTypeName(place));
        return all;
    }

    static void step(String name, Callable<Object> work) {
        try {
            System.out.println(name + "\t" + work.call());
        } catch (Exception error) {
            System.out.println(name + "\tFAILED " + error.toString().replace('\n', ' '));
        }
    }

    public static void main(String[] arguments) throws Exception {
        Connection connection = DriverManager.getConnection(arguments[0], arguments[1], arguments[2]);
        DatabaseMetaData about = connection.getMetaData();
        step("getCatalogs", () -> rows(about.getCatalogs()).contains(List.of("shardcount")));
        step("getSchemas", () -> rows(about.getSchemas()));
        step("getTables", () -> rows(about.getTables(null, "public", "%", new String[] {"TABLE", "VIEW"})));
        step("getColumns", () -> rows(about.getColumns(null, "public", "%", "%")));
        step("getTypeInfo", () -> rows(about.getTypeInfo(), "TYPE_NAME", "DATA_TYPE").contains(List.of("int8", Types.BIGINT)));
        step("getPrimaryKeys", () -> rows(about.getPrimaryKeys(null, "public", "flows")));
        step("getImportedKeys", () -> rows(about.getImportedKeys(null, "public", "flows")));
        step("getExportedKeys", () -> rows(about.getExportedKeys(null, "public", "flows")));
        step("getIndexInfo", () -> rows(about.getIndexInfo(null, "public", "flows", false, true)));
        step("getBestRowIdentifier", () -> rows(about.getBestRowIdentifier(null, "public", "flows", 0, true)));
        step("getFunctions", () -> rows(about.getFunctions(null, "public", "%")));
        step("getProcedures", () -> rows(about.getProcedures(null, "public", "%")));
        step("getSQLKeywords", () -> about.getSQLKeywords().contains("ilike"));
        step("getMaxColumnNameLength", () -> about.getMaxColumnNameLength());
        step("getDefaultTransactionIsolation", () -> about.getDefaultTransactionIsolation());
        step("LIMIT 0", () -> shape(connection, "SELECT * FROM flows LIMIT 0"));
        step("WHERE 1=0", () -> shape(connection, "SELECT * FROM (SELECT * FROM flows) AS q WHERE 1=0"));
    }
}
