# The server image, without PyTorch. Build it from the repository root:
#   docker build -f deploy/Dockerfile -t fedlap .
FROM python:3.11-slim-bookworm

RUN apt-get update \
    && apt-get install --yes --no-install-recommends curl \
    && rm -rf /var/lib/apt/lists/*

RUN --mount=type=bind,target=/source pip install --no-cache-dir "/source[server]"

# The installation has compiled the kernels. A processor for which they are too new caches its own here.
ENV NUMBA_CACHE_DIR=/tmp/numba
USER 1000:1000
ENTRYPOINT ["fedlap"]
CMD ["node", "/node"]
