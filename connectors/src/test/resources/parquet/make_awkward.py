"""Writes the files beside it that a reader easily gets wrong. It needs pyspark, pandas, pyarrow and fastparquet."""

import hashlib
import pathlib
import shutil
import tempfile

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
from pyspark.sql import SparkSession

here = pathlib.Path(__file__).parent
spark = SparkSession.builder.master("local[1]").config("spark.ui.enabled", "false").getOrCreate()


def write_with_spark(name, query):
    with tempfile.TemporaryDirectory() as folder:
        spark.sql(query).coalesce(1).write.mode("overwrite").parquet(folder, compression="lz4")
        shutil.copy(next(pathlib.Path(folder).glob("part-*")), here / name)


# A reader that guesses at the framing garbles these numbers.
write_with_spark(
    "spark-lz4-small.parquet",
    "SELECT bigint(id) AS user_id FROM explode(array(147305297, 893629122, 199726903)) AS t(id), LATERAL explode(array(1, 2, 3))",
)
# Hadoop cuts a dictionary of over 256 KiB into chunks.
write_with_spark("spark-lz4-large.parquet", "SELECT lpad(id DIV 4, 200, 'u') AS user_id FROM range(6000)")

people = pq.read_table(here / "arrow-none.parquet")
pq.write_table(people, here / "arrow-brotli.parquet", compression="brotli")
with pq.ParquetWriter(here / "arrow-empty-group.parquet", people.schema) as writer:
    for piece in people.slice(0, 1), people.slice(0, 0), people.slice(1):
        writer.write_table(piece)
pd.options.future.infer_string = False
frame = people.drop_columns("tags").to_pandas(types_mapper={pa.int64(): pd.Int64Dtype()}.get)
frame.astype({"email": object}).to_parquet(here / "fastparquet-lz4.parquet", engine="fastparquet", compression="lz4")

frame.attrs["mean"] = float("nan")
frame.to_parquet(here / "pandas-attrs.parquet")

empty = people
for name, kind in ("device_id", pa.float64()), ("phone", pa.list_(pa.string())), ("cookie", pa.timestamp("us")):
    empty = empty.append_column(name, pa.nulls(3, kind))
pq.write_table(empty, here / "arrow-empty-columns.parquet")
pq.write_table(pa.table({"user_id": [None, None, 7.0]}), here / "late-float.parquet", row_group_size=2)

# In the footer, the total is the integer field that comes before the list of row groups.
whole = (here / "arrow-none.parquet").read_bytes()
total = b"\x16\x06\x19\x2c"
assert whole.count(total) == 1
(here / "arrow-no-total.parquet").write_bytes(whole.replace(total, b"\x16\x00\x19\x2c"))

digest = hashlib.sha256(b"ada@example.com").digest()
pq.write_table(pa.table({"bytes": [digest], "fixed": pa.array([digest], pa.binary(32))}), here / "digests.parquet")
pd.DataFrame({"email": ["ada@example.com"]}, pd.RangeIndex(7, 8, name="user_id")).to_parquet(here / "range-index.parquet")
