# In an unpacked release archive: docker build -f deploy/docker/Dockerfile -t tidewater .
FROM scratch AS empty
WORKDIR /empty
COPY LICENSE /

FROM scratch
COPY tidewater /usr/local/bin/
COPY LICENSE /
ENV PATH=/usr/local/bin
# A new volume belongs to this folder's owner. Some builders give what WORKDIR makes to root.
COPY --from=empty --chown=65532:65532 /empty /var/lib/tidewater
USER 65532:65532
WORKDIR /var/lib/tidewater
VOLUME /var/lib/tidewater
EXPOSE 2379 2380 2381
ENTRYPOINT ["tidewater"]
CMD ["serve"]
