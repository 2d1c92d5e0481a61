// Prints what Sequelize says of a database, one line for each step. Run by clients.py.
const { Sequelize, DataTypes, Op, fn, col } = require("sequelize");

async function step(name, work) {
  const outcome = await work().then(JSON.stringify, (error) => `FAILED ${error.message.replaceAll("\n", " ")}`);
  console.log(`${name}\t${outcome}`);
}

async function main() {
  const database = new Sequelize(process.argv[2], { logging: false, define: { timestamps: false } });
  const about = database.getQueryInterface();
  const Flow = database.define("flow", { ts: DataTypes.DATE, app: DataTypes.STRING, bytes: DataTypes.BIGINT, port: DataTypes.SMALLINT });
  const Switch = database.define("switch", { switch_id: { type: DataTypes.INTEGER, primaryKey: true }, site: DataTypes.STRING });
  Flow.removeAttribute("id");

  await step("authenticate", () => database.authenticate());
  await step("showAllTables", async () => (await about.showAllTables()).sort());
  await step("showAllSchemas", () => about.showAllSchemas());
  await step("describeTable", async () => Object.entries(await about.describeTable("flows")).sort());
  await step("showIndex", () => about.showIndex("flows"));
  await step("count", () => Flow.count({ where: { ts: { [Op.gte]: new Date("2027-01-04T09:30:00Z") } } }));
  await step("group", () => Flow.findAll({ attributes: ["app", [fn("sum", col("bytes")), "total"]], group: "app", order: ["app"] }));
  await step("look-up table", () => Switch.findAll({ order: ["switch_id"] }));
  await step("transaction", () => database.transaction((transaction) => Flow.sum("port", { transaction })));
  await database.close();
}

main();
