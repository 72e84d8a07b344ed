# In an unpacked release archive: docker build -f deploy/docker/Dockerfile -t tidewater .
FROM scratch
COPY tidewater /usr/local/bin/
COPY LICENSE /
ENV PATH=/usr/local/bin
USER 65532:65532
# After USER, so that a new volume belongs to that user.
WORKDIR /var/lib/tidewater
VOLUME /var/lib/tidewater
EXPOSE 2379 2380 2381
ENTRYPOINT ["tidewater"]
CMD ["serve"]
