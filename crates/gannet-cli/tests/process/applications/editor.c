// The GDAL part of editor.py, for a Windows build of GDAL that has no Python bindings.
// Usage: editor.exe PATH, where PATH exists

#include <assert.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { GDAL_OF_UPDATE = 1, GDAL_OF_VERBOSE_ERROR = 0x40, WKB_POINT = 1 };
enum { MAX_REQUEST_BYTES = 1 << 16, MAX_DUPLICATE_COUNT = 64 };

void GDALAllRegister(void);
int GDALClose(void *dataset);
void *GDALDatasetGetLayer(void *dataset, int index);
void *GDALOpenEx(const char *path, unsigned flags, void *drivers, void *options, void *siblings);
void *OGR_F_Create(void *definition);
int64_t OGR_F_GetFID(void *feature);
int OGR_F_GetFieldAsInteger(void *feature, int index);
void *OGR_F_GetGeometryRef(void *feature);
void OGR_F_SetFieldInteger(void *feature, int index, int value);
int OGR_F_SetGeometryDirectly(void *feature, void *geometry);
void OGR_G_AddPoint_2D(void *geometry, double x, double y);
void *OGR_G_CreateGeometry(int type);
double OGR_G_GetX(void *geometry, int index);
int OGR_L_CreateFeature(void *layer, void *feature);
int OGR_L_DeleteFeature(void *layer, int64_t id);
void *OGR_L_GetLayerDefn(void *layer);
void *OGR_L_GetNextFeature(void *layer);
void OGR_L_ResetReading(void *layer);
int OGR_L_SyncToDisk(void *layer);

static void check_status(int status) {
    if (status != 0) {
        fprintf(stderr, "GDAL returned status %d\n", status);
        exit(EXIT_FAILURE);
    }
}

static void add_record(void *layer, int record) {
    void *feature = OGR_F_Create(OGR_L_GetLayerDefn(layer)), *point = OGR_G_CreateGeometry(WKB_POINT);
    OGR_F_SetFieldInteger(feature, 0, record);
    OGR_G_AddPoint_2D(point, record, 0);
    check_status(OGR_F_SetGeometryDirectly(feature, point));
    check_status(OGR_L_CreateFeature(layer, feature));
}

static void remove_record(void *layer, int record) {
    int64_t ids[MAX_DUPLICATE_COUNT];
    int id_count = 0;
    OGR_L_ResetReading(layer);
    for (void *feature; (feature = OGR_L_GetNextFeature(layer));) {
        if (OGR_F_GetFieldAsInteger(feature, 0) == record) {
            assert(id_count < MAX_DUPLICATE_COUNT);
            ids[id_count++] = OGR_F_GetFID(feature);
        }
    }
    while (id_count > 0) {
        check_status(OGR_L_DeleteFeature(layer, ids[--id_count]));
    }
}

static void print_records(void *layer) {
    OGR_L_ResetReading(layer);
    for (void *feature; (feature = OGR_L_GetNextFeature(layer));) {
        int record = OGR_F_GetFieldAsInteger(feature, 0);
        assert(record == OGR_G_GetX(OGR_F_GetGeometryRef(feature), 0));
        printf("%d ", record);
    }
    puts("");
    fflush(stdout);
}

int main(int argument_count, char **arguments) {
    assert(argument_count == 2);
    GDALAllRegister();
    void *dataset = GDALOpenEx(arguments[1], GDAL_OF_UPDATE | GDAL_OF_VERBOSE_ERROR, NULL, NULL, NULL);
    check_status(dataset == NULL);
    void *layer = GDALDatasetGetLayer(dataset, 0);
    for (char request[MAX_REQUEST_BYTES]; fgets(request, sizeof request, stdin);) {
        const char *command = strtok(request, " \n");
        for (const char *word; (word = strtok(NULL, " \n"));) {
            (strcmp(command, "add") == 0 ? add_record : remove_record)(layer, atoi(word));
        }
        if (strcmp(command, "list") != 0) {
            check_status(OGR_L_SyncToDisk(layer));
        }
        print_records(layer);
    }
    return GDALClose(dataset);
}
