"""Writes the files beside it. It needs pyarrow and duckdb."""

import datetime
import pathlib

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

here = pathlib.Path(__file__).parent
when = datetime.datetime(2026, 1, 31, 9, 30, 0, 250000)
people = pa.table(
    {
        "tags": [["a", "b"], None, []],
        "user_id": [7, 9007199254740993, None],
        "score": [0.5, 1.5, None],
        "email": ["ada@example.com", None, "cy@example.com"],
        "ts": pa.array([when, None, when], pa.timestamp("us", "UTC")),
    }
)
for codec in ["none", "gzip", "snappy", "zstd", "lz4"]:
    pq.write_table(people, here / f"arrow-{codec}.parquet", compression=codec, row_group_size=2)
pq.write_table(people, here / "arrow-pages-v2.parquet", data_page_version="2.0", use_dictionary=False, write_page_checksum=True)
pq.write_table(people, here / "arrow-int96.parquet", flavor="spark")
namesakes = pa.table({"traits": pa.nulls(3, pa.struct([("email", pa.string()), ("user_id", pa.int64())]))})
for name in people.column_names:
    namesakes = namesakes.append_column(name, people[name])
pq.write_table(namesakes, here / "arrow-namesakes.parquet")
duckdb.sql(f"COPY people TO '{here}/duckdb.parquet'")
duckdb.sql(f"COPY people TO '{here}/duckdb-v2.parquet' (PARQUET_VERSION v2, COMPRESSION zstd)")
duckdb.sql(
    f"""COPY (SELECT 18446744073709551615::UBIGINT AS u64, 4294967295::UINTEGER AS u32, -5::SMALLINT AS small,
    12345678901234567890123456789::DECIMAL(38, 0) AS wide, 1200::DECIMAL(18, 9) AS "fixed.point",
    '6f1e1c1a-3c1b-4b8e-9d53-0a4f6f5f7a10'::UUID AS uuid, 'abc'::BLOB AS bytes, true AS flag, 48211::DOUBLE AS real,
    DATE '2026-01-31' AS day, TIMESTAMP '2026-01-31 09:30' AS local, {{'a': 1}} AS struct, NULL AS nothing) TO '{here}/types.parquet'"""
)
marks = {"login": ["ann", "bob", "cy"], "_fivetran_deleted": [False, None, True], "deleted_at": [None, None, when], "deleted": [0, float("nan"), 1.0]}
pq.write_table(pa.table(marks), here / "marks.parquet")
