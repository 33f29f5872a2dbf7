channels: [conda-forge]
dependencies:
  - minio-server
  - postgresql=18
  - prometheus=2.34
  - python=3.13
  - python-duckdb=1.5
  - pandas=3.0
  - pandas-stubs=3.0
  - mypy=1.20
  - ruff=0.16
  - pytest=9
  - pip
  - setuptools>=77
  - r-base=4.5
  - r-httr2
  - r-jsonlite
